! Writes A(i, j) = 1 / (i + 2j), with 1 more on the diagonal, in the ways that Fortran programs do.
program unformatted
  implicit none
  integer, parameter :: n = 61
  real(8) :: a(n, n)
  integer :: i, j

  a = reshape([((1d0 / (i + 2 * j) + merge(1, 0, i == j), i = 1, n), j = 1, n)], [n, n])
  open (1, file='stream.dat', form='unformatted', access='stream')
  write (1) a
  open (2, file='record.dat', form='unformatted')
  write (2) a
  open (3, file='big-endian.dat', form='unformatted', access='stream', convert='big_endian')
  write (3) n, a
  open (4, file='records.dat', form='unformatted')
  do j = 1, n
    write (4) a(:, j)
  end do
  open (8, file='model.dat', form='unformatted', convert='big_endian')
  write (8) n
  write (8) a
  open (7, file='text.mtx')
  write (7, '(a, /, i0, 1x, i0, /, (sp, d26.17))') '%%MatrixMarket matrix array real general', n, n, a
end program
