% What farsolve.m does beyond the example.
randn('state', 1);
n = 90;
A = randn(n) + 1i * randn(n);
b = randn(n, 3);
[x, job] = farsolve(A, b, 'precision', 'fp64', 'panel_width', 16, 'label', 'from Octave');
assert(x, A \ b, 1e-9);
assert(job.label, 'from Octave');
assert(job.attempts(1).panel_width, 16);
assert(farsolve(job.id, b, 'transpose', 'C'), A' \ b, 1e-9);
assert(farsolve(A, b, 'id', job.id), x);

R = single(real(A) + 20 * eye(n));
assert(farsolve(@(rows) R(rows, :), 1i * b(:, 1), 'transpose', 'T'), double(R).' \ (1i * b(:, 1)), 1e-9);

[~, coarse] = farsolve(R, b, 'run', 'first', 'keep', '1h');
assert(coarse.matrix.kept_until_s > 0);
assert(coarse.entry_error, 2^-23, 1e-20);
[~, later] = farsolve(coarse.id, b, 'entry_error', 1e-14);
[~, earlier] = farsolve(R, b, 'entry_error', 2^-23);  % as earlier releases sent it
farsolve(R, b, 'id', earlier.id);
[~, understated] = farsolve(R, b, 'entry_error', 1e-14);
[~, mixed] = farsolve(@(rows) cast(R(rows, :), merge(isscalar(rows), 'double', 'single')), b);
assert([later.entry_error, understated.entry_error, mixed.entry_error], 2^-23 * [1, 1, 1], 1e-20);
fail("farsolve_lu_solve(farsolve_lu_factor(single([1, 1; 1, 1 + 2^-23]), 'entry_error', 1e-14), [1; 0])", 'not determined');
[~, coarse] = farsolve(R, b, 'entry_error', 1e-5);
[~, later] = farsolve(coarse.id, single(b));
assert(later.entry_error, 1e-5, 1e-20);
[~, exact] = farsolve([1, 1; 1, 1 + 1e-8], single([1; 0]));
assert(exact.entry_error < 1e-15);
swamped = [1, 2^-60; 1, -2^-60];
assert(farsolve(swamped, [1; 1], 'scales', [1, 2^60], 'entry_error', 0), [1; 0]);

spoiled = A;
spoiled(5, 7) = NaN;
refusals = {{ones(n), b}, 'farsolve:singular', 'singular'
            {swamped, [1; 1]}, 'farsolve:singular', 'not determined'
            {swamped, [1; 1], 'scales', [1, 2^60]}, 'farsolve:singular', 'its stated scales'
            {A, b, 'scales', zeros(n, 1)}, 'farsolve:invalid', 'above zero'
            {spoiled, b}, 'farsolve:invalid', 'NaN at row 4, column 6'
            {A(:, 2:end), b}, 'farsolve:invalid', '90 x 90'
            {A, b, 'precison', 'fp64'}, 'farsolve:invalid', 'no option'
            {2 * A, b, 'id', job.id}, 'farsolve:conflict', 'different data'
            {'nobody', b}, 'farsolve:not_found', 'nobody'};
for k = 1:rows(refusals)
  problem = struct('identifier', '', 'message', '');
  try
    farsolve(refusals{k, 1}{:});
  catch problem
  end
  assert(problem.identifier, refusals{k, 2});
  assert(~isempty(strfind(problem.message, refusals{k, 3})), problem.message);
end
disp('all is well');
