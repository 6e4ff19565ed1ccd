! Arguments: a program, its data and a group. Prints x(1) for the model's own b, and for a b of twos.
program send_model
  use, intrinsic :: iso_c_binding
  use farsolve
  implicit none
  character(500) :: model, data, group
  type(farsolve_job) :: job
  real(c_double) :: x(50)
  integer :: turn

  call get_command_argument(1, model)
  call get_command_argument(2, data)
  call get_command_argument(3, group)
  do turn = 1, 2
    x = 2
    call farsolve_open_model(job, "", model, data, 1.5_c_double)
    call farsolve_set(job, "group", trim(group))
    if (turn == 1) call farsolve_commit_model(job)
    if (turn == 2) call farsolve_commit(job, x)
    call farsolve_result(job, x)
    call farsolve_close(job)
    print *, x(1)
  end do
end program
