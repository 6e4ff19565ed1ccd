function farsolve_lu_free(lu)
%FARSOLVE_LU_FREE Deletes a matrix from FARSOLVE_LU_FACTOR and its factors, even if it has a name.
  call('delete', lu.handle);
end
