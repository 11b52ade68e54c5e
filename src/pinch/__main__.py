"""`python -m pinch`."""

from pinch.cli import main

if __name__ == "__main__":
    main()
