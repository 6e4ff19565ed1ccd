// The token, and the requests that carry it. There is no cookie, so no other site can act for the user.

const PATIENCE_MS = 5000;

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

// Throws a Refusal if the worker answers with an error, and something else if it does not answer.
export async function request(path, method = "GET") {
  const headers = token() ? {Authorization: `Bearer ${token()}`} : {};
  const reply = await fetch(path, {method, headers, cache: "no-store", signal: AbortSignal.timeout(PATIENCE_MS)});
  const document = await reply.json();
  if (!reply.ok) throw new Refusal(reply.status, document.message);
  return document;
}

export const jobPath = (id) => `/v1/jobs/${encodeURIComponent(id)}`;
