# Files are read as they are meant, or refused

The gate verifies x against the numbers that were sent, so it cannot notice a misread. Five were reported: HDF5 from Fortran, netCDF's attributes, a second array in a .npy file, a Matrix Market table of rows, and text named as raw numbers on our own advice.

Looking for their like found more: chunks that were never written and got HDF5's default zero, netCDF's default fill and valid ranges, its coordinates guessed as b, `order=C` on a MATLAB file, any known format named with `dtype=`, and Fortran's record markers read as one more row of an upload.

**Order.** Where a format has a shape and no order, A needs `order=`. Asking it of every b would have broken programs for no gain: only a square b fits both ways.

**Text.** Sniffing the delimiter from a first line guesses on `1,5` and `1.250`. Instead the file is read in all eight ways, and taken only if those that succeed agree. Wrong readings end on their first line, but a plain column suits them all, and is parsed up to nine times.
Skipping headings is safe since b's length is checked. Skipping a column is not, so a first column of rising whole numbers is refused unless it is also unnamed.

**Archives.** matio and libzip run in `farsolve-hdf5`, which hands over one array as a .npy file, so types and order are decoded by the code for .npy. matio can read a part of a compressed variable only by unpacking it from its start, so the variable is read whole.
The lengths of the variables and zlib's checksum are checked beside it. Copying a .npz member that is not compressed is wasteful, but libzip does not tell its offset, and the copy has its CRC checked.

**Kept.** A Matrix Market file without its last newline is still refused. A table of text is not, since editors and spreadsheets write it so, and so one that is cut inside its last number goes unnoticed.
