! Prints INFO and a determinant's sign, for two matrices that differ by a swap of rows. It calls only DGETRF.
program determinant
  implicit none
  integer :: sizes(2) = [30, 0], pivots(30) = 0, info = 0, i, swaps
  real(8) :: a(30, 30)
  do swaps = 0, 1
    a = 0.01d0
    forall (i=1:30) a(i, i) = 3
    if (swaps == 1) a([1, 2], :) = a([2, 1], :)
    call dgetrf(sizes(1), sizes(1), a, sizes(1), pivots, info)
    print "(i0, 1x, i0)", info, (-1)**count([(pivots(i) /= i, a(i, i) < 0, i=1, 30)])
  end do
end program
