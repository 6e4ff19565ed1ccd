function value = patiently(varargin)
  UNAVAILABLE = 3;
  code = UNAVAILABLE;
  while code == UNAVAILABLE
    [code, message, value] = attempt(varargin{:});
  end
  check(code, message);
end
