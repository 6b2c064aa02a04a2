import { actor, method, overlapping } from "crankworks";

/** Runs whatever it is given, so that the engine can be compared with another. */
@actor
export class Script {
  @method @overlapping static async run(body: string): Promise<string> {
    return String(await new Function(body)());
  }
}
