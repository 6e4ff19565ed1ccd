! fortran_bench A.npy b.npy N ID
!
! Loads a real system, and solves it through the Fortran module. Prints the seconds of the clock and of the processor
! that the solve took.
program in_memory
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, real64
  use farsolve
  implicit none
  integer, parameter :: NPY_HEADER = 128
  real(real64), allocatable :: a(:, :), b(:), rows(:, :)
  real(real64) :: used, used_at_end
  integer(int64) :: began, ended, ticks_per_s
  integer :: n, unit, first, count, info
  character(4096) :: words(4)
  type(farsolve_job) :: job

  do first = 1, size(words)
    call get_command_argument(first, words(first))
  end do
  read (words(3), *) n
  allocate (a(n, n), b(n), rows(n, 64))
  open (newunit=unit, file=words(1), access="stream", action="read")
  read (unit, pos=NPY_HEADER + 1)
  do first = 1, n, size(rows, 2)
    count = min(size(rows, 2), n - first + 1)
    read (unit) rows(:, :count)
    a(first:first + count - 1, :) = transpose(rows(:, :count))
  end do
  open (newunit=unit, file=words(2), access="stream", action="read")
  read (unit, pos=NPY_HEADER + 1) b

  call system_clock(began, ticks_per_s)
  call cpu_time(used)
  call farsolve_open(job, words(4), n, FARSOLVE_REAL)
  call farsolve_solve(job, a, b, info)
  call cpu_time(used_at_end)
  call system_clock(ended)
  print *, real(ended - began, real64)/real(ticks_per_s, real64), used_at_end - used
  if (info /= FARSOLVE_OK) write (error_unit, "(a)") farsolve_message()
  stop info, quiet=.true.
end program
