function value = call(varargin)
  [code, message, value] = attempt(varargin{:});
  check(code, message);
end
