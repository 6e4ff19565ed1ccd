! The problem of circle.c, in a ScaLAPACK program that knows nothing of farsolve. Only its link line does:
!
!   mpif90 circle_scalapack.f90 $(pkg-config --libs farsolve-scalapack) -lscalapack-mpich -o circle
program circle
  implicit none
  integer, parameter :: n = 600, nb = 32, dp = kind(1d0)
  real(dp), parameter :: pi = acos(-1d0), length = pi/n
  real(dp), allocatable :: a(:, :), b(:)
  real(dp) :: charge
  integer, allocatable :: pivots(:)
  integer :: rank, ranks, context, nprow, npcol, myrow, mycol, rows, cols, i, j, desca(9), descb(9), info
  integer, external :: numroc, indxl2g

  call blacs_pinfo(rank, ranks)
  nprow = 2 - mod(ranks, 2)
  call blacs_get(-1, 0, context)
  call blacs_gridinit(context, "R", nprow, ranks/nprow)
  call blacs_gridinfo(context, nprow, npcol, myrow, mycol)
  rows = numroc(n, nb, myrow, 0, nprow)
  cols = numroc(n, nb, mycol, 0, npcol)
  call descinit(desca, n, n, nb, nb, 0, 0, context, rows, info)
  call descinit(descb, n, 1, nb, nb, 0, 0, context, rows, info)

  allocate (a(rows, cols), b(rows), pivots(rows + nb))
  do j = 1, cols
    do i = 1, rows
      a(i, j) = influence(indxl2g(i, nb, myrow, 0, nprow), indxl2g(j, nb, mycol, 0, npcol))
    end do
  end do
  b = 1
  call pdgesv(n, 1, a, 1, 1, desca, pivots, b, 1, 1, descb, info)
  if (info /= 0) error stop "pdgesv failed"

  call pdasum(n, charge, b, 1, 1, descb, 1)
  if (rank == 0) print "(a, f0.2)", "charge ", length*charge
  call blacs_exit(0)

contains

  real(dp) function influence(i, j)
    integer, intent(in) :: i, j
    if (i == j) influence = -length/(2*pi)*(log(length/2) - 1)
    if (i /= j) influence = -length/(2*pi)*log(abs(sin(pi*(i - j)/n)))
  end function

end program
