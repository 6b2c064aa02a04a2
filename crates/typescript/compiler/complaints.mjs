// Telling the author what is wrong, and where.

import { relative } from "node:path";
import { fileURLToPath } from "node:url";

export const SDK = fileURLToPath(new URL("../sdk", import.meta.url));

/** Ends the build. */
export function quit(words) {
  process.stderr.write(`${words}\n`);
  process.exit(1);
}

/** Thrown where one declaration cannot be made sense of. The others are still checked. */
export class Mistake extends Error {}

export class Complaints {
  #all = new Set();

  add(node, words) {
    const marked = node.name ?? node;
    this.addAt(node.getSourceFile(), marked.getStart(), marked.getWidth(), words);
  }

  addAt(file, start, length, words) {
    if (file === undefined) return void this.#all.add(words);
    const { line, character } = file.getLineAndCharacterOfPosition(start);
    const text = file.text.slice(start - character, file.getLineEndOfPosition(start));
    const marks = " ".repeat(character) + "^".repeat(Math.max(1, Math.min(length, text.length - character)));
    this.#all.add(`${relative(".", file.fileName)}:${line + 1}:${character + 1}: ${words}\n  ${text}\n  ${marks}`);
  }

  /** Does some work on a declaration, and blames that for any {@link Mistake}. */
  about(node, work) {
    try {
      return work();
    } catch (error) {
      if (!(error instanceof Mistake)) throw error;
      this.add(node, error.message);
    }
  }

  get isEmpty() {
    return this.#all.size === 0;
  }

  quitIfAny() {
    if (!this.isEmpty) quit([...this.#all].join("\n\n"));
  }
}
