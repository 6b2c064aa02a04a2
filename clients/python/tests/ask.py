"""Asks one thing of some addresses, for the table of cases that all clients share."""

import sys

from crankworks import Client, Error

if __name__ == "__main__":
    client = Client(sys.argv[1])
    try:
        if sys.argv[2] == "call":
            client.call("t", "i", "m")
        elif sys.argv[2] == "long read":
            client.read("t", "i", "v", "x" * 70_000)
        elif sys.argv[2] == "feed":
            list(Client(sys.argv[1], timeout_s=5).feed("t", "i"))
        elif sys.argv[2] == "trace":
            client.trace("r")
        elif sys.argv[2] == "close":
            client.take_snapshot(close=True)
        else:
            client.cancel("r")
    except Error as error:
        sys.exit(str(error))
