"""`python -m pinch`."""

import sys

if __name__ == "__main__":
    if not sys.flags.safe_path:
        del sys.path[0]  # The working directory, which may be a downloaded dataset.

    from pinch.cli import main

    main()
