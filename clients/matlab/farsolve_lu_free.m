function farsolve_lu_free(lu)
%FARSOLVE_LU_FREE Deletes a matrix from FARSOLVE_LU_FACTOR and its factors, even if it has a name.
%   It refuses a job that was solved for loads, whose x would go too.
  NOT_FOUND = 5;
  [code, message, status] = attempt('get', lu.handle, '');
  if code == NOT_FOUND
    return
  end
  check(code, message);
  job = jsondecode(status);
  is_complex = strcmp(job.dtype, 'complex128');
  if job.rhs_count > 1 || any(call('result', lu.handle, int64(job.n * (1 + is_complex)), int64(1), type_of(is_complex)))
    error('farsolve:invalid', 'farsolve: job %s has a result, which would go too; `farsolve delete` deletes both', job.id);
  end
  call('delete', lu.handle);
end
