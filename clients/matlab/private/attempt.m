function [code, message, value] = attempt(varargin)
  [code, message, value] = farsolve_gateway(varargin{:});
end
