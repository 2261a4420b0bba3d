"""Imports the rig of changes-and-keys from the checkout of $LARKSPUR. $PORT is the first of 200 free ports."""
import os, sys
FINDS = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
os.environ.setdefault("FIRST_PORT", os.environ.get("PORT", "18000"))
sys.path.append(os.path.join(FINDS, "changes-and-keys"))
from rig import *
