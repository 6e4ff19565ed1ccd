function lu = farsolve_lu_factor(A, varargin)
%FARSOLVE_LU_FACTOR Factors A on the cluster that FARSOLVE_CONFIG names, for FARSOLVE_LU_SOLVE.
%   LU = FARSOLVE_LU_FACTOR(A) returns once A is saved and factored. LU has its id, n and condition_estimate.
%   A is deleted from the cluster when the last copy of LU is cleared. After a crash its pin lasts 12 hours.
%
%   It takes the options of FARSOLVE but 'transpose'. With an 'id', A stays for 'keep', by default '7d', or until
%   FARSOLVE_LU_FREE. LU = FARSOLVE_LU_FACTOR(ID) finds it again.

  [id, options] = split_options(varargin);
  find_gateway();
  if ischar(A) && isempty(varargin)
    handle = call('attach', A);
  elseif (isnumeric(A) || islogical(A)) && ismatrix(A) && ~isempty(A) && size(A, 1) == size(A, 2)
    handle = call('open', id, int64(size(A, 1)), type_of(~isreal(A)));
  else
    error('farsolve:invalid', 'farsolve: give a square matrix, or only the id of a job');
  end
  closer = onCleanup(@() attempt('close', handle));
  if ~ischar(A)
    set_option(handle, 'stays', 'yes');
    if isa(A, 'single')
      set_option(handle, 'entry_error', double(eps('single')));
    end
    for k = 1:2:numel(options)
      set_option(handle, options{k:k + 1});
    end
    submit(handle, @(rows) A(rows, :), ~isreal(A), size(A, 1), {'factor', handle}, isempty(id));
  end
  patiently('wait', handle, int64(1));
  job = jsondecode(patiently('get', handle, ''));
  lu = struct('id', job.id, 'n', job.n, 'condition_estimate', job.condition_estimate, ...
              'is_complex', strcmp(job.matrix_dtype, 'complex128'), 'handle', handle, 'closer', closer);
end
