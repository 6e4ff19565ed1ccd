% The problem of circle.c, in MATLAB or Octave.
%
%   octave --path /usr/share/farsolve/matlab circle.m
n = 600;
h = pi / n;
A = -h / (2 * pi) * log(abs(sin(pi * ((1:n)' - (1:n)) / n)));
A(1:n + 1:end) = -h / (2 * pi) * (log(h / 2) - 1);

density = farsolve(A, ones(n, 1));
fprintf('charge %.2f\n', h * sum(density));
