// The token, and the requests that carry it. There is no cookie, so no other site can act for the user.

const TIMEOUT_MS = 5000, RETRY_MS = 1000;
export const TIMEOUT_WITH_ALL_WORKERS_MS = 30000;

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const token = () => sessionStorage.getItem("token") ?? localStorage.getItem("token");

export function signIn(newToken, remember) {
  signOut();
  // A header can hold nothing else, and a pasted token may bring quotes and spaces.
  (remember ? localStorage : sessionStorage).setItem("token", newToken.replace(/[^\w-]/g, ""));
}

export function signOut() {
  sessionStorage.removeItem("token");
  localStorage.removeItem("token");
}

// These throw a Refusal if the worker answers with an error, and something else if it does not answer.

async function send(path, options) {
  const headers = token() ? {Authorization: `Bearer ${token()}`} : {};
  const reply = await fetch(path, {...options, headers, cache: "no-store"});
  if (!reply.ok) throw new Refusal(reply.status, (await reply.json()).message);
  return reply;
}

export async function request(path, method = "GET", timeoutMs = TIMEOUT_MS) {
  return (await send(path, {method, signal: AbortSignal.timeout(timeoutMs)})).json();
}

// For what a click asks for once. A request that the browser has dropped fails with a TypeError.
export async function requestInsistently(path, timeoutMs, tries = 4) {
  try {
    return await request(path, "GET", timeoutMs);
  } catch (problem) {
    if (!(problem instanceof TypeError) || tries === 1) throw problem;
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    return requestInsistently(path, timeoutMs, tries - 1);
  }
}

// Browsers drop their requests whenever a network comes or goes, and nothing else would repeat this one.
export async function requestBytes(path, tries = 4) {
  try {
    return await (await send(path, {})).arrayBuffer();
  } catch (problem) {
    if (problem instanceof Refusal || tries === 1) throw problem;
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    return requestBytes(path, tries - 1);
  }
}

export const jobPath = (id) => `/v1/jobs/${encodeURIComponent(id)}`;
