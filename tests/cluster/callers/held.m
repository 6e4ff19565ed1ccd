% Factor now, solve later.
randn('state', 1);
n = 90;
A = randn(n) + 1i * randn(n);
b = randn(n, 3);
lu = farsolve_lu_factor(A, 'label', 'from Octave');
assert(farsolve_lu_solve(lu, b), A \ b, 1e-9);
assert(farsolve_lu_solve(lu, single(b(:, 1)), 'C'), A' \ b(:, 1), 1e-4);
assert(farsolve_lu_solve(farsolve_lu_factor(lu.id), b, 'T'), A.' \ b, 1e-9);
id = lu.id;
clear lu;
fail('farsolve_lu_factor(id)', 'deleted');

lu = farsolve_lu_factor(real(A), 'id', [id, '-named']);
clear lu;
lu = farsolve_lu_factor([id, '-named']);
assert(farsolve_lu_solve(lu, 1i * b), real(A) \ (1i * b), 1e-8);
fail('farsolve_lu_solve(lu, b(2:end, :))', 'wrong length');
farsolve_lu_free(lu);
farsolve_lu_free(lu);
fail('farsolve_lu_solve(lu, b)', 'deleted');
fail('farsolve_lu_factor(ones(n))', 'singular');
disp('all is well');
