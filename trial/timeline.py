# timeline.py DIRECTORY SECONDS: stages of the appends of the last seconds, weighted by records
import sys,glob,array,bisect,re,collections as C
d=sys.argv[1]; P={}
for f in glob.glob(d+'/t[0-9]*'):
    a=array.array('q'); a.frombytes(open(f,'rb').read()); e=C.defaultdict(list)
    for k,t,x,y in zip(a[0::4],a[1::4],a[2::4],a[3::4]):
        if not k: break
        e[k].append((t,x,y))
    P[f.split('/t')[-1]]=e
cp=max(P,key=lambda p:len(P[p][1])); lp=max(P,key=lambda p:len(P[p][4])); c=P[cp]; L=P[lp]
end=c[1][-1][0]-5e8; beg=end-float(sys.argv[2])*1e9
D=lambda l:{x:(t,y) for t,x,y in l}
ack=D(c[2]); rcv=D(L[3]); adm=D(L[4]); com=D(L[5]); R=[]
for p,e in P.items():
    if len(e[8])>100:
        w=[t for t,_,_ in e[10]]
        R.append((D(e[6]),[[x for t,x,y in e[k] if t>beg-2e9] for k in(8,9)],[[t for t,x,y in e[k] if t>beg-2e9] for k in(8,9)],[t for t,_,_ in e[7]],w))
memo={}
def rep(i):
    if i not in memo:
        o=[]
        for ap,ix,ts,st,w in R:
            a=bisect.bisect_left(ix[0],i); b=bisect.bisect_left(ix[1],i)
            if i in ap and a<len(ix[0]) and b<len(ix[1]):
                f=ts[0][a]; o.append((ts[1][b],ap[i][0],st[bisect.bisect_right(st,f)-1],w[bisect.bisect_right(w,f)-1],f))
        o.sort(); memo[i]=o[2] if len(o)>2 else None
    return memo[i]
rows=[]
for t,k,cr in c[1]:
    if beg<t<end and k in ack and k in rcv and k in adm and adm[k][1] in com:
        i=adm[k][1]; r=rep(i)
        if r: v=[cr,t,rcv[k][0],adm[k][0],r[1],r[2],r[3],r[4],r[0],com[i][0],ack[k][0]]; rows.append((v[-1]-v[0],v,ack[k][1]))
rows.sort(); tot=sum(r[2] for r in rows); acc=0; B={'p50':[],'p90':[],'p99':[],'top':[]}; al=rows[::7]
for r in rows:
    acc+=r[2]; q=acc/tot
    for n,lo,hi in(('p50',.4,.6),('p90',.88,.92),('p99',.98,.997),('top',.997,2)):
        if lo<q<=hi: B[n].append(r)
print('buf net queue repl wq pwrite sync post report ack')
for n,b in B.items(): print(n,' '.join('%.2f'%(sum(r[1][j+1]-r[1][j] for r in b)/len(b)/1e6) for j in range(10)))
ev={n:[(x,t) for e in P.values() for t,x,y in e[k]] for n,k in(('del',20),('ckpt',21),('spare',22),('mark',23),('paced',24),('dsync',25),('trim',26))}
ev['roll']=[(t,t+1e6) for t,x,y in L[6] if y]
for n,ps in(('gcC',[cp]),('gcL',[lp]),('gcF',[p for p in P if p not in(cp,lp)])):
    ev[n]=[(int(a)-int(b),int(a)) for p in ps for f in glob.glob(d+'/g'+p) for a,b in re.findall(r'\[(\d+)ns\].*Total: (\d+)',open(f).read())]
o=[]; un=set(range(len(B['p99'])))
for n,l in ev.items():
    l=sorted(x for x in l if beg<x[1]<end)
    if not l: continue
    m=[]
    for a,b in l:
        if m and a<m[-1][1]: m[-1][1]=max(m[-1][1],b)
        else: m.append([a,b])
    s=[a for a,b in m]
    def ov(r): j=bisect.bisect(s,r[1][-1])-1; return j>=0 and m[j][1]+1e6>r[1][0]
    un-={j for j,r in enumerate(B['p99']) if ov(r)}
    o.append('%s %dx%.1f %d/%d/%d%%'%(n,len(l),sum(b-a for a,b in l)/len(l)/1e6,*[100*sum(map(ov,b))/len(b) for b in(al,B['p99'],B['top'])]))
print('; '.join(o),'none %d%%'%(100*len(un)/len(B['p99'])))
s=float(sys.argv[2]); print('req/s %d rounds/s %d'%(len(rows)*8/s,sum(beg<t<end for t,_,_ in L[5])/s))
