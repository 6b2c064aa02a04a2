// Text files and paths as people save and type them.

import { readFileSync } from "node:fs";
import { homedir } from "node:os";

/** Reads UTF-8, or whatever the file's byte order mark says. A leading `~` is the home folder. */
export function readText(path: string): string {
  const bytes = readFileSync(path.replace(/^~(?=[/\\])/, homedir));
  const encoding = { fffe: "utf-16le", feff: "utf-16be" }[bytes.toString("hex", 0, 2)];
  return new TextDecoder(encoding).decode(bytes);
}
