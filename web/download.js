// Files that the page hands to the user.

import {jobPath, requestBytes} from "./session.js";

const NPY_ALIGNMENT = 64;

function save(name, ...pieces) {
  const link = Object.assign(document.createElement("a"), {href: URL.createObjectURL(new Blob(pieces)), download: name});
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60000);
}

const fileStem = (id) => id.replace("/", "-");

// Version 1.0 of the format: a magic string, the length of the text, and the text.
function npyHeader(job) {
  const shape = job.rhs_is_vector ? `${job.n},` : `${job.n}, ${job.rhs_count}`;
  const text = `{'descr': '${job.dtype === "complex128" ? "<c16" : "<f8"}', 'fortran_order': False, 'shape': (${shape}), }`;
  const length = Math.ceil((text.length + 11) / NPY_ALIGNMENT) * NPY_ALIGNMENT - 10;
  return [Uint8Array.of(0x93), "NUMPY", Uint8Array.of(1, 0, length & 0xff, length >> 8), `${text.padEnd(length - 1)}\n`];
}

async function sha256(bytes) {
  if (!crypto.subtle) throw new Error(`without HTTPS the browser cannot check it. Use farsolve result`);
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
  return [...digest].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

// These throw an Error whose message says why nothing was saved.

export async function downloadResult(job) {
  const x = await requestBytes(`${jobPath(job.id)}/result?input=${job.input_sha256}`);
  if (await sha256(x) !== job.result_sha256) throw new Error("it was damaged on its way here. Try again");
  save(`${fileStem(job.id)}-x.npy`, ...npyHeader(job), x);
}

export async function downloadTrace(job) {
  save(`${fileStem(job.id)}-trace.json`, await requestBytes(`${jobPath(job.id)}/timeline`));
}
