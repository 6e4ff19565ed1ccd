% farsolve.m lies in PREFIX/share/farsolve/matlab, or in a checkout whose build folder is the prefix.
function find_gateway()
  if exist('farsolve_gateway', 'file') == 3
    return
  end
  here = fileparts(fileparts(mfilename('fullpath')));
  prefix = fileparts(fileparts(fileparts(here)));
  if exist(fullfile(here, '..', 'c', 'farsolve.h'), 'file')
    prefix = fullfile(fileparts(fileparts(here)), 'build');
  end
  source = fullfile(here, 'farsolve_gateway.c');
  cache = getenv('XDG_CACHE_HOME');
  if isempty(cache)
    cache = fullfile(getenv('HOME'), '.cache');
  end
  % One for each installation, interpreter and text of the gateway.
  key = double([prefix, version(), fileread(source)]);
  folder = fullfile(cache, 'farsolve', sprintf('%x', sum(key .* (1:numel(key)))));
  gateway = fullfile(folder, ['farsolve_gateway.', mexext()]);
  if ~exist(gateway, 'file')
    [~, ~] = mkdir(folder);
    if exist('OCTAVE_VERSION', 'builtin')
      compile_for_octave(source, prefix, gateway);
    else
      compile_for_matlab(source, prefix, gateway);
    end
  end
  addpath(folder);
end

% mkoctfile hands its arguments to a shell as they are, so it is given no paths: they come by the environment.
function compile_for_octave(source, prefix, gateway)
  quoted = @(text) ['''', strrep(text, '''', '''\'''''), ''''];
  library = quoted(fullfile(prefix, 'lib'));
  draft = tempname(fileparts(gateway));
  script = sprintf(['exec 2>&1; mkdir %s && cp %s %s && cd %s && TMPDIR=. CPATH=%s LIBRARY_PATH=%s LD_RUN_PATH=%s ', ...
                    '%s --mex farsolve_gateway.c -lfarsolve && mv -f farsolve_gateway.mex ..'], ...
                   quoted(draft), quoted(source), quoted(draft), quoted(draft), ...
                   quoted(fullfile(prefix, 'include')), library, library, ...
                   quoted(fullfile(feval('__octave_config_info__', 'bindir'), 'mkoctfile')));
  [status, said] = system(script);
  system(['rm -rf ', quoted(draft)]);
  if status ~= 0
    error('farsolve:build', 'farsolve: cannot compile %s: %s', source, said);
  end
end

function compile_for_matlab(source, prefix, gateway)
  library = fullfile(prefix, 'lib');
  draft = [tempname(fileparts(gateway)), '.', mexext()];
  mex('-output', draft, ['-I', fullfile(prefix, 'include')], source, ['-L', library], '-lfarsolve', ...
      ['LDFLAGS=$LDFLAGS -Wl,-rpath,"', library, '"']);
  movefile(draft, gateway);
end
