! The problem of circle.c, in an MPI program. Each rank assembles n/P rows and hands them over, and one commits.
!
!   mpif90 circle.f90 $(pkg-config --cflags --libs farsolve-fortran) -o circle && mpiexec -n 3 ./circle
program circle
  use farsolve
  use mpi
  implicit none
  integer, parameter :: n = 601, dp = kind(1d0)
  real(dp), parameter :: pi = acos(-1d0), length = pi/n
  real(dp), allocatable :: rows(:, :)
  real(dp) :: potential(n) = 1, density(n)
  type(farsolve_job) :: job
  character(100) :: id, run
  integer :: rank, ranks, first, last, i, j, error

  call mpi_init(error)
  call mpi_comm_rank(MPI_COMM_WORLD, rank, error)
  call mpi_comm_size(MPI_COMM_WORLD, ranks, error)

  ! All ranks open the same id, and set the run that the service has issued to one of them.
  if (rank == 0) call farsolve_open(job, "", n, FARSOLVE_REAL)
  if (rank == 0) call farsolve_get(job, "id", id)
  if (rank == 0) call farsolve_get(job, "run", run)
  call mpi_bcast(id, len(id), MPI_CHARACTER, 0, MPI_COMM_WORLD, error)
  call mpi_bcast(run, len(run), MPI_CHARACTER, 0, MPI_COMM_WORLD, error)
  if (rank /= 0) call farsolve_open(job, id, n, FARSOLVE_REAL)
  call farsolve_set(job, "run", run)

  first = n*rank/ranks + 1
  last = n*(rank + 1)/ranks
  allocate (rows(first:last, n))
  do concurrent(j=1:n, i=first:last)
    rows(i, j) = influence(i, j)
  end do
  call farsolve_put(job, first, 1, rows)
  call farsolve_flush(job)
  call mpi_barrier(MPI_COMM_WORLD, error)

  if (rank == 0) then
    call farsolve_commit(job, potential)
    call farsolve_result(job, density)
    print "(a, f0.2)", "charge ", length*sum(density)
  end if
  call farsolve_close(job)
  call mpi_finalize(error)

contains

  pure real(dp) function influence(i, j)
    integer, intent(in) :: i, j
    if (i == j) influence = -length/(2*pi)*(log(length/2) - 1)
    if (i /= j) influence = -length/(2*pi)*log(abs(sin(pi*(i - j)/n)))
  end function

end program
