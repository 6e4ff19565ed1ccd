! Factor now, solve later. These are procedures of the module in farsolve.f90, which includes this file.

  subroutine lu_factor_real(job, a, info)
    type(farsolve_job), intent(in) :: job
    real(c_double), intent(in), target :: a(..)
    integer, intent(out), optional :: info
    call lu_factor(job, array_of(a), info)
  end subroutine

  subroutine lu_factor_complex(job, a, info)
    type(farsolve_job), intent(in) :: job
    complex(c_double_complex), intent(in), target :: a(..)
    integer, intent(out), optional :: info
    call lu_factor(job, array_of(a), info)
  end subroutine

  subroutine lu_factor(job, a, info)
    type(farsolve_job), intent(in) :: job
    type(array), intent(in) :: a
    integer, intent(out), optional :: info
    interface
      integer(c_int) function c_lu_factor(job, a) bind(c, name="farsolve_lu_factor")
        import
        integer(long), value :: job
        type(array), value :: a
      end function
    end interface
    call report(c_lu_factor(job%handle, a), info)
  end subroutine

  subroutine farsolve_factor(job, info)
    type(farsolve_job), intent(in) :: job
    integer, intent(out), optional :: info
    interface
      integer(c_int) function c_factor(job) bind(c, name="farsolve_factor")
        import
        integer(long), value :: job
      end function
    end interface
    call report(c_factor(job%handle), info)
  end subroutine

  ! As in dgetrs, trans is "N", "T" or "C", and x overwrites b. A complex A needs a complex b.
  subroutine lu_solve_real(job, trans, b, info)
    type(farsolve_job), intent(in) :: job
    character, intent(in) :: trans
    real(c_double), intent(inout), target :: b(..)
    integer, intent(out), optional :: info
    call lu_solve(job, trans, array_of(b), info)
  end subroutine

  subroutine lu_solve_complex(job, trans, b, info)
    type(farsolve_job), intent(in) :: job
    character, intent(in) :: trans
    complex(c_double_complex), intent(inout), target :: b(..)
    integer, intent(out), optional :: info
    call lu_solve(job, trans, array_of(b), info)
  end subroutine

  subroutine lu_solve(job, trans, b, info)
    type(farsolve_job), intent(in) :: job
    character, intent(in) :: trans
    type(array), intent(in) :: b
    integer, intent(out), optional :: info
    interface
      integer(c_int) function c_lu_solve(job, trans, b, x) bind(c, name="farsolve_lu_solve")
        import
        integer(long), value :: job
        integer(c_int), value :: trans
        type(array), value :: b, x
      end function
    end interface
    call report(c_lu_solve(job%handle, iachar(trans, c_int), b, b), info)
  end subroutine
