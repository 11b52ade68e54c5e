"""Runs an analysis on the local copy and through each interface, and compares the results exactly."""

import os
import sys

import numpy as np

from benchmarks.libraries.sources import create_source

LOCAL_DIRECTORY, REFERENCE = sys.argv[1:3]


def compare_results(analyze, interfaces=("mount", "handle", "url")):
    expected = analyze(create_source("local", LOCAL_DIRECTORY, REFERENCE))
    assert len(expected)
    for interface in interfaces:
        if interface != "mount" or "PINCH_DATA" in os.environ:
            actual = analyze(create_source(interface, LOCAL_DIRECTORY, REFERENCE))
            np.testing.assert_equal(actual, expected, f"{analyze.__name__} through {interface}")
            print("compared", analyze.__name__, interface)
