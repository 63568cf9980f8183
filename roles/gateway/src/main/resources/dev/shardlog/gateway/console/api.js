// Calls the API of the node that served the page. The token lives in this tab, and travels only in a header.

const TOKEN = "shardlog-token";
const WHY = "shardlog-signed-out";
const TIMEOUT_MS = 15_000;

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const keepToken = (token) => sessionStorage.setItem(TOKEN, token);
export const whySignedOut = () => sessionStorage.getItem(WHY) ?? "";

/** Loads the page anew, so that nothing which one user saw or prepared is left for the next. */
export function signOut(why) {
  sessionStorage.removeItem(TOKEN);
  sessionStorage.setItem(WHY, why);
  location.reload();
}

/** Throws an error with the server's reason, `type` and `status`, if it answered. Without cookies, a 401 opens no browser dialog. */
export async function call(method, path, body, headers = {}) {
  const response = await fetch(path, {
    method,
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}`,
      "Content-Type": "application/json",
      ...headers,
    },
    body: JSON.stringify(body),
    credentials: "omit",
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const answer = await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(answer.error.reason), { status: response.status, type: answer.error.type });
  }
  return answer;
}
