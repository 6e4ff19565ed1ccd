// Numbers as people read them.

const UNKNOWN = "–";

export const count = (number) => number.toLocaleString("en-US");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const percent = (fraction) => (fraction == null ? UNKNOWN : `${Math.floor(100 * fraction + 1e-6)}%`);

export function duration(seconds) {
  if (seconds == null) return UNKNOWN;
  if (seconds < 9.95) return `${Number(seconds.toFixed(1))} s`;
  if (seconds < 99.5) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  if (minutes < 100) return `${minutes} min`;
  return minutes < 48 * 60 ? `${Math.floor(minutes / 60)} h ${minutes % 60} min` : `${Math.round(minutes / 1440)} days`;
}

export function bytes(size) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(1, size)) / 3));
  return `${Number((size / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export function measure(number) {
  if (number == null) return UNKNOWN;
  if (number === 0 || (number >= 0.01 && number < 10000)) return String(Number(number.toPrecision(3)));
  return number.toExponential(1).replace(/(\.0)?e\+?/, "e");
}

export const clock = (unixTimeS) => new Date(1000 * unixTimeS).toLocaleTimeString();
